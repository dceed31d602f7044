// What keepers tell each other and write in the catalog.
//
// Control is level-triggered. The coordinator publishes what should be true on the *board*, which every
// keeper mirrors, except that the entries of a job go only to its machines. Each keeper sends up what is
// true, as a Report and a Tally. A lost or repeated message therefore does no harm: whoever reconnects sends
// the whole state again.
#pragma once

#include "control/records/board.hpp"
#include "control/records/job_record.hpp"
#include "control/records/orders.hpp"
#include "control/records/report.hpp"
