"""Structured logs: one JSON object per line on standard error."""

import logging
from datetime import UTC, datetime

import msgspec

from consentry.model.identity import NodeId

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Adds the fields of a log call's `extra` argument, such as `run_id`, to the object."""

    def __init__(self, node: NodeId) -> None:
        super().__init__()
        self._node = str(node)

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "node": self._node,
            "logger": record.name,
            "message": record.getMessage(),
        }
        fields |= {
            name: value for name, value in vars(record).items() if name not in _STANDARD_ATTRIBUTES
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(fields, enc_hook=str).decode()


def configure_logging(node: NodeId) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
