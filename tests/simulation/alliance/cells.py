"""Simulated retained cells."""


class FakeCellStore:
    def list_objects(self):
        return []
