# A slight overload refused a third of all searches

- **Found by** a model's runs at full size.
- **It showed** as 22 to 46% refused, at 105 to 112% of the capacity.
- **Cause.** Any overload narrowed the window, which costs rate, and the lower rate then passed for the capacity.
- **Fix.** [A slight overload keeps its wide window](../slight-overloads.md).
- **Tests.** `TestASlightOverloadRefusesAboutItsExcess` and `TestABurstBesideASlowDiskKeepsItsRate`.
