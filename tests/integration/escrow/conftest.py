from tests.support.alliance_fixtures import alliance, analyst, apply_policy, pooled

__all__ = ["alliance", "analyst", "apply_policy", "pooled"]
