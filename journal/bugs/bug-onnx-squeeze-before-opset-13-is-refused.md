# An ONNX `Squeeze` before opset 13 was refused

- **Found by:** a tester (a model).
- **Symptom:** `model add` said that the attribute `axes` is not supported.
- **Cause:** The reader took the axes only from an input, as opset 13 has them.
- **Fix:** It also reads the attribute.
- **Test:** `NetworkModelTest.readsTheAxesOfASqueezeFromItsAttribute`.
