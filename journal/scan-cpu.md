# The CPU time of an owner's scan

Parts now use Parquet's version 2 encodings. One part of 1,048,576 reference transactions has 44 MB instead of 59.
An integer column takes 4 to 8 ns per row to read instead of 9 to 16.
