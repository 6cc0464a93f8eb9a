# The preview of a chain did not fail over from an unreachable gateway

- **Found by:** a tester, a model.
- **Symptom:** The preview failed with `TASK_DEADLINE_EXCEEDED` after 59 s. With a state, it had not ended after 150 s.
- **Cause:** A worker also asks the preview's gateway for input windows. Only a failed delivery ended the internal run with the message on which the client fails over.
- **Fix:** All requests to that gateway go through `PreviewRequest.callGateway`.
- **Test:** `PreviewIT.failsThePreviewOfAChainWhoseGatewayIsUnreachable`.
