// A plugin for clang-tidy 19, which matches every check against all declarations of the system headers and then
// discards those diagnostics. That is two thirds of its time (journal/1837-ci-time-again.md).
#include <clang-tidy/ClangTidyCheck.h>
#include <clang-tidy/ClangTidyModule.h>
#include <clang-tidy/ClangTidyModuleRegistry.h>

#include <vector>

namespace tierq {
namespace {

namespace matchers = clang::ast_matchers;

// Reports nothing. The translation unit is matched before its children, so the scope applies to all other checks.
class SkipSystemHeadersCheck final : public clang::tidy::ClangTidyCheck {
 public:
  using ClangTidyCheck::ClangTidyCheck;

  void registerMatchers(matchers::MatchFinder* finder) override {
    finder->addMatcher(matchers::translationUnitDecl(), this);
  }

  void check(const matchers::MatchFinder::MatchResult& result) override {
    std::vector<clang::Decl*> declarations;
    for (clang::Decl* declaration : result.Context->getTranslationUnitDecl()->decls()) {
      if (!result.SourceManager->isInSystemHeader(declaration->getLocation())) declarations.push_back(declaration);
    }
    result.Context->setTraversalScope(declarations);
  }
};

class Module final : public clang::tidy::ClangTidyModule {
 public:
  void addCheckFactories(clang::tidy::ClangTidyCheckFactories& factories) override {
    factories.registerCheck<SkipSystemHeadersCheck>("tierq-skip-system-headers");
  }
};

const clang::tidy::ClangTidyModuleRegistry::Add<Module> kRegistration("tierq", "Skips the system headers");

}  // namespace
}  // namespace tierq
