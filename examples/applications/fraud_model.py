"""The contract function of fraud_model.yaml. It runs in the escrow's sandbox."""

import numpy
import pyarrow
from sklearn.linear_model import LogisticRegression
from sklearn.model_selection import train_test_split

import consentry

FEATURES = ["amount", "account_age_days", "is_new_device"]


@consentry.contract_function
def train_model(context):
    """Return one row per coefficient of a logistic regression, with its held-out accuracy."""
    payments = context.read()
    features = numpy.column_stack([payments[name].to_numpy() for name in FEATURES]).astype(float)
    training_features, test_features, training_labels, test_labels = train_test_split(
        features, payments["is_fraud"].to_numpy(), test_size=0.25, random_state=0
    )
    model = LogisticRegression(solver="newton-cholesky").fit(training_features, training_labels)
    return pyarrow.table(
        {
            "term": [*FEATURES, "intercept"],
            "coefficient": [*model.coef_[0], *model.intercept_],
            "accuracy": [model.score(test_features, test_labels)] * (len(FEATURES) + 1),
        }
    )
