from consentry.model.documents import load_document
from consentry.policy.document import format_policy


def test_shown_policy_with_a_supplementary_character_can_be_applied():
    document = {"intended_names": ["12E3", "\U00020bb7"]}
    text = "# Version 1\n" + format_policy(document)
    assert list(load_document(text)["intended_names"]) == document["intended_names"]
