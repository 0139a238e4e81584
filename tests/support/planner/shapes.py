"""Plans a request as a member does, through a cache of shapes, and also without one."""

from consentry.contracts.shapes import Shape
from consentry.model.errors import InvalidContractError
from consentry.planner import api


class ShapeCache:
    def __init__(self):
        self._shape_plans = {}
        self.sentinel_count = 0  # Of the last accepted shape

    @property
    def call_count(self):
        return len(self._shape_plans)

    def plan_request(self, request, has_draft_checks=False):
        """Return the plan, and the draft checks or None."""
        shape, self.sentinel_count = Shape(request), 0
        while True:
            if (key := (shape.request, has_draft_checks)) not in self._shape_plans:
                self._shape_plans[key] = api.plan_shape(*key)
            if shape.accept_plan(shape_plan := self._shape_plans[key]):
                self.sentinel_count = len(shape.request.sentinels)
                checks = shape.create_draft_checks(shape_plan) if has_draft_checks else None
                return shape.create_plan(shape_plan), checks

    def assert_exact(self, request):
        """An owner and a gateway get the plan, checks or error of the signed SQL."""
        for has_draft_checks in (False, True):
            expected = _capture_error(_plan_directly, request, has_draft_checks)
            actual = _capture_error(self.plan_request, request, has_draft_checks)
            assert actual == expected, f"{request.queries}\n{actual}\n{expected}"


def _plan_directly(request, has_draft_checks):
    checks = api.find_draft_checks(request) if has_draft_checks else None
    return api.create_plan(request), checks


def _capture_error(function, *arguments):
    try:
        return function(*arguments)
    except InvalidContractError as error:
        return str(error)
