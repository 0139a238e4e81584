"""Parquet files by whose statistics or Bloom filters DuckDB skips rows that match."""

import base64
import zlib
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

ARROW_10_COUNTRIES = ["FR", "NO", "FR", "NO", "DE", "SE", None, "SE"]  # By `id`
HALF_FLOAT_SCORES = [0.25, 0.5, 1.0, 0.5] * 250  # By `id`
# From pyarrow 10.0.1, which describes only the first chunk of a dictionary column
_ARROW_10_FILE = (
    "eNq1Uz9v01AQf342rgWJZKGcZSMPGaiVIS0JEAQoEpzdBAqh+QOlYgxJ5BaJJrgJEUxMiImJBaZOjHyFblU/CR+Cibtn"
    "12XoggQnvXv37n5397un93o4qIMBHzR41gEbxGUh7gtR1IRWtISkpdMyaF0oWk1TpLKS7SDAgStVyrPBBNN3rdOIa2WG"
    "cETlHC/JpYokbWu6/un4V/BZ+mB4DVuYniv3xiAd2/khnY8yeB9Yf1PYq9I4AiSTs4Fb0LkG1ztgqencEvs2Wpp5sz1g"
    "c6vL+mmL8CVwz4a5JSpyq+vK9oDCF68ySD+S+tdm8NPwoZBxXRlNF/vz5J0i/E1zDrXgixEc63+mn0fJazaEax6Mdiev"
    "h2CQY1Xy3AIKZJwWXRUdnye1Pd+r/s8r+gcjOSe6YweW810vUQffLeBg0N25m07oHsprLHeQpY+pPEZcYhhjGzHGKFa+"
    "MERssTHvEX6poBGrsYr203xKIucDxBFuqHM/TVLR7W3eennmWYjxVOTVyxvPF+OHjxqqb0YpyqlFt5lqeoyzfGqh+iOT"
    "3UR8geESn+TBVELczZuk+FRU6eEOw2Lmu8mQKA+3lRZueTZM3iwm87XRbLY2TJLpsvx2khzsTffL9dp6bb3uVek18IO4"
    "Rxfeo4/7GxexnsM="
)


def write_arrow_10_file(path):
    Path(path).write_bytes(zlib.decompress(base64.b64decode(_ARROW_10_FILE)))
    return path


def write_half_float_file(path):
    """The Bloom filter hashes 2 bytes of each `score`, and DuckDB probes it with 4."""
    scores = pa.array(HALF_FLOAT_SCORES, pa.float32()).cast(pa.float16())
    table = pa.table({"id": range(len(scores)), "score": scores})
    pq.write_table(table, path, bloom_filter_options={"score": {"ndv": 100, "fpp": 0.01}})
    return path
