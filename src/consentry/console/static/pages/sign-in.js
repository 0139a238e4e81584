import { request, session } from "../api.js";
import { createCard, createError, createField, createForm } from "../components.js";
import { createElement as h } from "../dom.js";

export async function renderSignIn(error, onTokenEntered) {
  const options = await request("GET", "/sign-in/options");
  const output = h("div", error && createError(error));
  const signIn = async (values) => {
    const token = values.token.trim();
    if (!/^[\x21-\x7e]+$/.test(token))
      throw new Error("A token has only printable ASCII characters.");
    session.setSingleSignOn(false);
    session.setToken(token);
    await onTokenEntered();
  };
  const input = h("input", {
    name: "token",
    type: "password",
    required: true,
    autocomplete: "off",
  });
  return h(
    "main.sign-in",
    createCard(
      null,
      h("div.brand", h("img", { src: "/console/icon.svg", alt: "" }), "Consentry"),
      h("h1", `Sign in to ${options.member}`),
      output,
      options.has_oidc &&
        h(
          "p",
          h(
            "a.button.primary",
            { href: "/v1/sign-in", onclick: () => session.setSingleSignOn(true) },
            "Use single sign-on",
          ),
        ),
      createForm(
        output,
        signIn,
        createField(
          "API token",
          input,
          "It is in your profile file, and is kept only in this tab.",
        ),
        h("button.primary", "Sign in"),
      ),
    ),
  );
}
