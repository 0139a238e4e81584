// What a draft would do, before it is proposed.

import { tags } from "../core/dom.js";
import { createCodeBlock } from "./code.js";
import { createFlowDiagram } from "./flow-diagram.js";
import { createNotice } from "./notices.js";
import { createTable } from "./tables.js";
import { createBadge, createBulletList, createCard, createChips } from "./widgets.js";

const { details, div, summary } = tags;

const ACTION_LABELS = {
  reject: "Rejects",
  review: "An officer reviews",
  unknown: "Not known yet",
  approve: "Approves automatically",
};

function createDecisionTable(decisions) {
  const hasNote = (decision) => decision.action !== "approve" || decision.needs_group_size_waiver;
  const groups = [
    ...Map.groupBy(decisions, (decision) =>
      hasNote(decision) ? `${decision.action} ${decision.message}` : "",
    ).values(),
  ];
  const getRank = ([decision]) => Object.keys(ACTION_LABELS).indexOf(decision.action);
  const columns = [
    ["Approvers", (group) => createChips(group.map((decision) => decision.member))],
    [
      "Expected decision",
      ([decision]) => createBadge(decision.action, ACTION_LABELS[decision.action]),
    ],
    ["Note", ([decision]) => hasNote(decision) && decision.message, "wide"],
  ];
  return createTable(
    columns,
    groups.sort((first, second) => getRank(first) - getRank(second)),
  );
}

function createTaskGraph(tasks) {
  const columns = [
    ["Task", (task) => task.name],
    ["Kind", (task) => task.kind],
    ["Inputs", (task) => createChips(task.inputs)],
    ["Work", (task) => div(task.description, task.sql && createCodeBlock(task.sql, "sql")), "wide"],
  ];
  return details(summary("Task graph"), createTable(columns, tasks));
}

export function createExplanation(explanation) {
  const reusedSteps = explanation.reused_intermediates;
  return createCard(
    "What this contract would do",
    createFlowDiagram({ ...explanation, resultColumns: explanation.result_columns }),
    reusedSteps.length > 0 &&
      createNotice("success", `The escrow can reuse the saved step ${reusedSteps.join(", ")}.`),
    createDecisionTable(explanation.expected_decisions),
    div(createBulletList(explanation.summary)),
    ...explanation.suggestions.map((text) => createNotice("info", `To release less: ${text}`)),
    createTaskGraph(explanation.tasks),
  );
}
