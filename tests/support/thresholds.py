"""Lowers the data plane's thresholds, so that small tables are handled as large ones."""

from msgspec.structs import replace

from consentry.model.thresholds import get_thresholds, set_thresholds

LOW_THRESHOLDS = {
    "estimated_bytes_min": 1,
    "sample_row_count": 8,
    "sampled_output_bytes_min": 300,
    "decoded_table_stored_bytes_max": 1,
    "scan_task_cost": 1000,
    "parallel_scan_cost_min": 1000,
    "aggregated_row_count_max": 30,
    "bucket_segment_bytes": 100,
    "scan_cache_free_bytes_min": 1,
    "indexed_row_count_min": 1,
    "fetched_row_count_max": 8,
    "bucket_request_bytes": 300,
    "bucketed_part_range_bytes_min": 1,
    "output_bytes_per_part_range": 300,
    "filtered_bytes_per_key_byte": 1,
    "packed_row_count_min": 8,
    "hop_count_max": 5,
    "bucket_bytes_min": 4000,
    "large_relation_row_count": 10,
    "filtered_rows_per_key_min": 1,
    "filtered_rows_per_source_row_min": 1,
    "filtered_row_count_min": 1,
}


def override_thresholds(**fields):
    """Change `fields` in this process and its new workers, until the end of the test."""
    set_thresholds(replace(get_thresholds(), **fields))
