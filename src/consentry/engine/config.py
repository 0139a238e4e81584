"""The engine's directories, keys and resource limits."""

from dataclasses import dataclass, field
from pathlib import Path

DISK_RESERVE_BYTES = 1 << 30  # Free space that jobs leave to the ledger
JOB_TIMEOUT_SECONDS = 3600
JOB_DISK_BYTES = 512 << 30
RESULT_BYTES = 4 << 30


@dataclass(frozen=True, kw_only=True)
class EngineConfig:
    directory: Path  # Private to the engine
    blob_directory: Path
    certificate_file: Path
    key_file: Path
    storage_key: bytes = field(repr=False)  # 32 bytes, equal on all nodes of a member
    thread_count: int  # DuckDB threads of one worker
    memory_bytes: int  # Budget of the node for all jobs
    job_count: int  # Compute workers
    idle_timeout_seconds: float = 120.0  # Of a worker or data connection
    job_timeout_seconds: float = JOB_TIMEOUT_SECONDS
    job_disk_bytes: int = JOB_DISK_BYTES  # Staged inputs, spill files, steps and outputs
    result_bytes: int = RESULT_BYTES
    function_timeout_seconds: float = 600.0
    function_memory_bytes: int = 2 << 30  # A larger `Job.memory_bytes` takes precedence

    @property
    def spill_directory(self) -> Path:
        return self.directory / "spill"

    @property
    def intermediate_directory(self) -> Path:
        return self.directory / "intermediates"
