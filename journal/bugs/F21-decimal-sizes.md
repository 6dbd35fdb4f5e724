# F21: decimal sizes were one byte short

- **Found by** an independent tester (a model), on the commands.
- **Symptom.** `cat --offset 4.1MB` began at byte 4,099,999.
- **Cause.** The parser truncated a floating-point product.
- **Fix.** Sizes and rates are multiplied as rational numbers.
- **Cost.** None.
- **Tests.** `TestDecimalSizesAreExact`.
