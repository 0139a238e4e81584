"""The release number, which the package metadata also reads."""

VERSION = "0.7.0"
