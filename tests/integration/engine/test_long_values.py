"""The batches of an export are bounded by their size, and not only by their row count."""

from tests.support.engine import run_analysis


def test_result_with_long_values_has_batches_of_bounded_size(run_scenario):
    """This result has 128 MB. The export of a batch fails beyond 2 GiB of text in a column."""

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part("SELECT repeat(md5(range::TEXT), 600) AS body FROM range(100)")
        table = await run_analysis(escrow, [owner], "SELECT body FROM alliance.t, range(67)")
        assert table.num_rows == 6700
        assert max(batch.nbytes for batch in table.to_batches()) <= 32 << 20


def test_step_whose_batch_exceeds_the_memory_limit_is_saved(run_scenario):
    """The step has 690 MB in 36,000 rows."""
    sql = (
        "WITH saved AS (SELECT body FROM alliance.t, range(360)) "
        "SELECT sum(strlen(body))::BIGINT AS n FROM saved"
    )

    @run_scenario(memory_bytes=256 << 20)
    async def _(escrow, owner):
        owner.write_part("SELECT repeat(md5(range::TEXT), 600) AS body FROM range(100)")
        options = {"saved_steps": ("saved",), "memory_bytes": 128 << 20}
        table = await run_analysis(escrow, [owner], sql, **options)
        assert table.to_pydict() == {"n": [36_000 * 19_200]}
