package report

import (
	"embed"
	"html/template"
	"io"
	"io/fs"

	"velmora.example/roadside.git/internal/base/web"
)

//go:embed page
var page embed.FS

// WriteHTML writes the report as one page that loads nothing else.
func (r *Report) WriteHTML(w io.Writer) error {
	files := map[string]fs.FS{"web": web.Files, "page": page}
	layout, err := template.New("report.html").Funcs(template.FuncMap{
		"script": func(from, name string) (template.JS, error) {
			text, err := fs.ReadFile(files[from], name)
			return template.JS(text), err
		},
		"style": func(from, name string) (template.CSS, error) {
			text, err := fs.ReadFile(files[from], name)
			return template.CSS(text), err
		},
	}).ParseFS(page, "page/report.html")
	if err != nil {
		return err
	}
	return layout.Execute(w, r)
}
