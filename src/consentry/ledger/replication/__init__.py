"""Quorums, consensus, repair and recovery among the replicas."""
