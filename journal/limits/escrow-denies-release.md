# A dishonest escrow can deny that it released a result

An escrow's report that it has stopped and had released nothing closes a delivery's permit. If that report is false, the
revocation is acknowledged while an honest gateway, which the issuer cannot reach, still relays the bytes that it has.

Without that rule, a revocation would also wait for every silent gateway that has no byte of a result. P2 would still not hold
against that escrow, which has the result in clear and can send it to anyone. The guarantees therefore assume that a trusted
escrow runs the software unchanged.

Test: `tests/simulation/alliance/test_escrow_limits.py::test_gateway_relays_after_the_acknowledgment_if_the_escrow_denies_its_release`
