add_library(troth_memory STATIC free_store.cpp heap.cpp heap_cache.cpp mapping.cpp returned_pages.cpp)
