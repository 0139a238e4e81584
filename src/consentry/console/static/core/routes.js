// The pages, and the roles whose navigation lists them. The node enforces the roles.

const REVIEWERS = ["officer", "auditor"];

/** `#/<path>` renders pages/<path>.js, and `#/<path>/<id>` renders pages/<itemModule>.js. */
export const ROUTES = [
  { section: "Consent", path: "inbox", label: "Inbox", roles: REVIEWERS },
  {
    section: "Consent",
    path: "contracts",
    label: "Contracts",
    roles: REVIEWERS,
    itemModule: "contract",
  },
  { section: "Consent", path: "revocations", label: "Revocations", roles: REVIEWERS },
  { section: "Consent", path: "holdings", label: "Holdings", roles: REVIEWERS },
  { section: "Consent", path: "policy", label: "Policy", roles: [...REVIEWERS, "admin"] },
  { section: "Analysis", path: "analysis", label: "New analysis", roles: ["analyst"] },
  {
    section: "Analysis",
    path: "runs",
    label: "Runs",
    roles: ["analyst", ...REVIEWERS],
    itemModule: "run",
  },
  { section: "Analysis", path: "schedules", label: "Schedules", roles: ["analyst", ...REVIEWERS] },
  {
    section: "Analysis",
    path: "catalog",
    label: "Catalog",
    roles: ["analyst", ...REVIEWERS, "admin"],
  },
  { section: "Oversight", path: "audit", label: "Audit log", roles: REVIEWERS },
  { section: "Oversight", path: "usage", label: "Usage", roles: REVIEWERS },
  { section: "Oversight", path: "hosted", label: "Hosted", roles: [...REVIEWERS, "admin"] },
  { section: "Oversight", path: "webhooks", label: "Webhooks", roles: ["auditor", "admin"] },
  { section: "Oversight", path: "tables", label: "Our tables", roles: [...REVIEWERS, "admin"] },
  { section: "Oversight", path: "health", label: "Health" },
];

/** The first page of each role, in order of precedence. Any other user starts at Health. */
export const HOME_PATHS = {
  officer: "inbox",
  analyst: "analysis",
  auditor: "audit",
};
