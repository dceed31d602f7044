# A frame that reported a failure could carry a payload

**Found by** the frames fuzzer. The buffer that was taken for the payload was never given back, since a failure's completion owns no bytes.

**Fix.** The agent refuses such a frame. No sender makes one.

**Test.** `tests/fuzz/corpus/frames/failure_with_payload`. It costs nothing.
