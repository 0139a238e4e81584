// Signs the user in, and shows the page that the URL's fragment names.

import { request, session } from "./api.js";
import { createButton, createError, createNotice } from "./components.js";
import { createElement as h, setChildren } from "./dom.js";
import { renderAudit } from "./pages/audit.js";
import { renderCatalog, renderTables } from "./pages/catalog.js";
import { renderContract } from "./pages/contract.js";
import { renderContracts, renderInbox } from "./pages/contracts.js";
import { renderEditor } from "./pages/editor.js";
import { renderHealth } from "./pages/health.js";
import { renderHoldings, renderRevocations } from "./pages/revocations.js";
import { renderRun, renderRuns } from "./pages/runs.js";
import { renderSignIn } from "./pages/sign-in.js";

const SUPERVISORS = ["officer", "auditor"];
const EVERYONE = ["analyst", "admin", ...SUPERVISORS];

// `roles` only selects the navigation entries; the node enforces access. `renderItem` serves
// "#/name/id". Both functions receive {id, query, signal}, and `signal` aborts on navigation.
const PAGES = {
  inbox: { label: "Inbox", roles: ["officer"], render: renderInbox },
  editor: { label: "New analysis", roles: ["analyst"], render: renderEditor },
  audit: { label: "Audit log", roles: SUPERVISORS, render: renderAudit },
  contracts: {
    label: "Contracts",
    roles: SUPERVISORS,
    render: renderContracts,
    renderItem: renderContract,
  },
  revocations: { label: "Revocations", roles: SUPERVISORS, render: renderRevocations },
  holdings: { label: "Escrow holdings", roles: SUPERVISORS, render: renderHoldings },
  runs: {
    label: "Runs",
    roles: ["analyst", ...SUPERVISORS],
    render: renderRuns,
    renderItem: renderRun,
  },
  health: { label: "Health", roles: EVERYONE, render: renderHealth },
  tables: { label: "Our tables", roles: ["admin"], render: renderTables },
  catalog: { label: "Catalog", roles: EVERYONE, render: renderCatalog },
};

let pageController = new AbortController();

function leavePage() {
  pageController.abort();
  pageController = new AbortController();
  return pageController.signal;
}

function createSidebar(names, currentName) {
  const output = h("div");
  const signOut = async () => {
    // This revokes the token. One that the user entered also serves their profile, so it stays valid.
    if (session.isSingleSignOn()) await request("POST", "/sign-out");
    sessionStorage.clear();
    location.replace("/");
  };
  const createLink = (name) =>
    h(
      "a",
      { href: `#/${name}`, ariaCurrent: name === currentName ? "page" : null },
      PAGES[name].label,
    );
  return h(
    "aside",
    h("div.brand", h("img", { src: "/console/icon.svg", alt: "" }), "Consentry"),
    h("nav", names.map(createLink)),
    h(
      "div.account",
      h("strong", `${session.member}/${session.user}`),
      h("small", session.roles.join(", ")),
      output,
      createButton("button", "Sign out", output, signOut),
    ),
  );
}

async function showPage() {
  const signal = leavePage();
  const names = Object.keys(PAGES).filter((name) => session.hasRole(...PAGES[name].roles));
  const [route, queryText] = location.hash.slice(2).split("?");
  const [name, id] = (route || names[0]).split("/");
  const main = h("main", { ariaBusy: "true" }, h("p.muted", "Loading…"));
  setChildren(document.body, createSidebar(names, name), main);
  const page = Object.hasOwn(PAGES, name) ? PAGES[name] : {};
  document.title = `${page.label ?? "Not found"} · ${session.member} · Consentry`;
  try {
    const render =
      (id ? page.renderItem : page.render) ?? (() => createNotice("danger", "No such page."));
    const query = Object.fromEntries(new URLSearchParams(queryText));
    setChildren(main, await render({ id: id && decodeURIComponent(id), query, signal }));
  } catch (error) {
    setChildren(main, createError(error));
  }
  main.ariaBusy = "false";
}

async function showSignIn(error) {
  leavePage();
  removeEventListener("hashchange", showPage);
  sessionStorage.clear();
  setChildren(document.body, await renderSignIn(error, start));
}

async function start() {
  if (!session.getToken()) return showSignIn();
  try {
    const { member, name, roles } = await request("GET", "/user");
    Object.assign(session, { member, user: name, roles });
  } catch (error) {
    if (error.info?.code !== "unauthenticated")
      setChildren(document.body, h("main", createError(error)));
    return;
  }
  addEventListener("hashchange", showPage);
  await showPage();
}

// An OIDC sign-in returns with the token in the fragment, which must not stay in the history.
if (location.hash.startsWith("#token=")) {
  // Only a sign-in that began in this tab counts: a link must not switch the user's identity.
  if (session.isSingleSignOn() && !session.getToken())
    session.setToken(decodeURIComponent(location.hash.slice("#token=".length)));
  history.replaceState(null, "", "/");
}
addEventListener("unauthenticated", (event) => showSignIn(event.detail));
start();
