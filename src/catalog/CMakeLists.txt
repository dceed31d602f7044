add_library(troth_catalog STATIC
  checked_value.cpp child_process.cpp copy.cpp deflate.cpp etcd_database.cpp etcd_history.cpp etcd_log.cpp
  etcd_login.cpp
  etcd_process.cpp etcd_store.cpp etcd_version.cpp file_seat.cpp fork.cpp handover.cpp healer.cpp network.cpp
  notebook.cpp peers.cpp ports.cpp replica.cpp reserve.cpp router.cpp scrubber.cpp service.cpp site_catalog.cpp split.cpp
  steward.cpp table.cpp record_sum.cpp)
target_link_libraries(troth_catalog PUBLIC troth_control)
troth_batch(troth_catalog)
