// The progress of a run: submission, approvals, execution and outcome.

import { tags } from "../core/dom.js";
import { formatDuration, formatLabel, formatTime, formatWait } from "../core/format.js";
import {
  WINDOW_WAIT_REASONS,
  createBadge,
  createSubtext,
  getRunState,
  isWaitingOnlyFor,
} from "./widgets.js";

const { details, div, li, ol, strong, summary } = tags;

const EXPANDED_APPROVAL_COUNT_MAX = 8;

function createApprovalList(run) {
  const members = run.events
    .filter((event) => event.name === "approved")
    .map((event) => event.member);
  const badges = div(
    { class: "row" },
    members.sort().map((member) => createBadge("approved", `✓ ${member}`)),
  );
  if (members.length <= EXPANDED_APPROVAL_COUNT_MAX) return badges;
  return details(summary(`${members.length} members approved`), badges);
}

function createStep(state, title, ...details) {
  return li({ class: state, "aria-current": state === "active" && "step" }, strong(title), details);
}

export function createTimeline(run) {
  const formatOffset = (event) => `after ${formatDuration(event.time - run.submitted_at)}`;
  const findEvent = (name) => run.events.findLast((event) => event.name === name);
  const execution = findEvent("executing");
  const outcome = findEvent(run.state);
  const isRefused = run.state === "refused";
  const isRunning = run.state === "running" || isWaitingOnlyFor(run, WINDOW_WAIT_REASONS);
  const isApproving = run.state === "pending_approval" && !isRunning;
  const hasStarted = !isApproving && (!isRefused || execution !== undefined);

  const createWaitingBadges = () =>
    run.waiting_for.map((member) =>
      createBadge("pending", `Waiting for ${formatWait(member, run.wait_reasons[member])}`),
    );
  const lastApproval = findEvent("approved");
  const executionState = isRunning ? "active" : { ready: "done", refused: "failed" }[run.state];

  return ol(
    { class: "timeline", "aria-label": "Progress" },
    createStep("done", "Submitted", createSubtext(formatTime(run.submitted_at))),
    createStep(
      isApproving ? "active" : hasStarted ? "done" : "failed",
      "Approvals",
      hasStarted && lastApproval && createSubtext(`Complete ${formatOffset(lastApproval)}`),
      div({ class: "row" }, isApproving && createWaitingBadges()),
      createApprovalList(run),
    ),
    createStep(
      findEvent("ready") ? "done" : hasStarted ? executionState : "upcoming",
      "Execution",
      run.escrow && createSubtext(`At the escrow ${run.escrow}`),
      run.reused_intermediates.length > 0 &&
        createSubtext(`Reused ${run.reused_intermediates.join(", ")}`),
      run.reuse_misses.map((miss) => createSubtext(`Not reused: ${miss.label} (${miss.reason})`)),
      run.inputs
        .filter((input) => input.complete_through)
        .map(({ owner, table, complete_through }) =>
          createSubtext(`${owner}.${table} is complete through ${complete_through}`),
        ),
      isRunning && div({ class: "row" }, createWaitingBadges()),
    ),
    createStep(
      { ready: "done", refused: "failed" }[run.state] ?? "upcoming",
      isRefused ? formatLabel(getRunState(run)) : "Result",
      outcome && createSubtext(`${isRefused ? "Ended" : "Ready"} ${formatOffset(outcome)}`),
    ),
  );
}
