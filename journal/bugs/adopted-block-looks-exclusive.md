# A replay could overwrite a block that another had just adopted

**Found by** a model testing the store, by reading.

**How it showed.** It was not seen. The window is a few nanoseconds.

**Cause.** `Block::is_exclusive` reads the count and then the listing, and `adopt_made` added a reference and then unlisted. The block's maker could see the old count and the new listing, and so write to the block or free it.

**Fix.** An adopted block leaves the table but stays listed. Only its last holder unlists it.

**Test.** `adoption_test`, in tests/unit/blocks, which makes the two reads around an adoption.

**Cost.** One listing for each adopted block.

Reading the count a second time was the first idea. That only narrows the window, since the adopter may list the block again and let go.
