#include "core/rule_version.h"

namespace kestrel {

RuleVersion get_newest_rule_version() { return kCurrentRuleVersion; }

}  // namespace kestrel
